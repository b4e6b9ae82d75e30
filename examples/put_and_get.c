/* Stores a value through the C API, reads it back and prints it.
 *
 *   cc put_and_get.c $(pkg-config --cflags --libs kaskade) -o put_and_get
 *   ./put_and_get kaskade.toml greeting hello */

#include <kaskade/kaskade.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  if (argc != 4) {
    fprintf(stderr, "usage: %s CONFIG KEY VALUE\n", argv[0]);
    return KASKADE_INVALID_ARGUMENT;
  }
  const char* key = argv[2];
  const char* value = argv[3];
  kaskade_client* client = NULL;
  void* data = NULL;
  size_t size = 0;

  int code = kaskade_open(argv[1], &client);
  if (code == KASKADE_OK) code = kaskade_put(client, key, strlen(key), value, strlen(value));
  if (code == KASKADE_OK) code = kaskade_get(client, key, strlen(key), &data, &size);
  if (code == KASKADE_OK) {
    printf("%.*s\n", (int)size, (const char*)data);
  } else {
    fprintf(stderr, "%s: %s\n", kaskade_strerror(code), kaskade_last_error());
  }
  kaskade_free(data);
  kaskade_close(client);
  return code;
}
