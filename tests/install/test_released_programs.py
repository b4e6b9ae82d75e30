"""Programs that were written for the last release work with this library, both as they were built and recompiled."""

import subprocess

import pytest

from cluster.harness import REPOSITORY
from cluster.releases import BINARIES, RELEASED_COMMIT, requires_release
from install.programs import run_program

pytestmark = [requires_release, pytest.mark.long]  # They run compilers.

# Calls each method of the C++ interface of release 0.2.0.
CPP_PROGRAM = r"""
#include <kaskade/blocking.h>
#include <kaskade/client.h>
#include <cassert>
#include <iostream>
using namespace kaskade;
#define CALL(Type, method, ...) WaitForCallback<Type>([&](auto done) { method(__VA_ARGS__ __VA_OPT__(,) done); })

int main(int, char** argv) {
  std::cout << Client::Open("/absent.toml").status().message() << '\n';
  auto client = *Client::Open(argv[1], {.timeout = std::chrono::seconds(30), .read_policy = ReadPolicy::kPrimary});
  const PutOptions options{{{"type", "clip"}}, {Condition::Kind::kAbsent}};
  const Version version = *CALL(Result<Version>, client->Put, "cc/a", Bytes::Copy("hello"), options);
  std::cout << DescribeStatusCode(CALL(Result<Version>, client->Put, "cc/a", Bytes(), options).code()) << '\n';
  std::cout << CALL(Result<Object>, client->Get, "cc/a", {1, 3})->data.view() << '\n';

  const auto upload = client->StartUpload("cc/b/large");
  assert(CALL(Status, upload->Write, Bytes::FromString(std::string(3'000'000, 'x'))).ok());
  assert(CALL(Result<Version>, upload->Finish, options).ok());
  const auto download = *CALL(Result<std::shared_ptr<Download>>, client->StartDownload, "cc/b/large", {});
  std::string data;
  while (data.size() < download->GetInfo().size) data += CALL(Result<Bytes>, download->Read)->view();
  assert(data == std::string(3'000'000, 'x'));
  std::cout << CALL(Result<ObjectInfo>, client->Head, "cc/b/large")->metadata.at("type") << '\n';

  assert(CALL(Result<Version>, client->Put, "cc/b/small", Bytes(), {}).ok());
  const ListPage page = *CALL(Result<ListPage>, client->List, {"cc/", "cc/a", 1});
  std::cout << page.objects.at(0).key << ' ' << page.truncated << '\n';
  std::cout << CALL(Result<ListPage>, client->ListDelimited, {"cc/"}, "/")->objects.size() << '\n';
  const KeyLocation location = *CALL(Result<KeyLocation>, client->Locate, "cc/a");
  std::cout << location.group << ' ' << location.lineage << '\n';
  WaitForCallback<int>([&](auto done) { client->Schedule(std::chrono::steady_clock::now(), [done] { done(0); }); });
  for (const Version expected : {Version{1, 1}, version}) {
    const Condition condition{Condition::Kind::kVersionEquals, expected};
    std::cout << CALL(Result<Version>, client->Delete, "cc/a", condition).ok() << '\n';
  }

  int callback_count = 0;  // The first callback usually runs during the destruction.
  client->Head("cc/a", [&, pointer = client.get()](auto) { pointer->Head("cc/a", [&](auto) { ++callback_count; }); });
  client.reset();
  std::cout << callback_count << '\n';
}
"""


@pytest.fixture
def released_tree(tmp_path):
    """The headers and the examples of the release, with CPP_PROGRAM as a further example."""
    archive = subprocess.run(["git", "archive", RELEASED_COMMIT, "include", "examples"], cwd=REPOSITORY,
                             stdout=subprocess.PIPE)
    if archive.returncode != 0:
        pytest.skip("the git history lacks the release")
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive.stdout, check=True)
    (tmp_path / "examples/all_methods.cc").write_text(CPP_PROGRAM)
    with (tmp_path / "examples/CMakeLists.txt").open("a") as file:
        file.write("add_executable(all_methods all_methods.cc)\n")
        file.write("target_link_libraries(all_methods PRIVATE kaskade::kaskade)\n")
    return tmp_path


def assert_programs_work(directory, prefix, cluster):
    def run_example(name, *arguments):
        return run_program(directory / name, cluster.config_path, *arguments, LD_LIBRARY_PATH=prefix / "lib")

    assert run_example("put_and_get", "clips/a", "first") == "first\n"
    assert run_example("list_objects", "clips/") == "5 clips/a\n"
    error, *lines = run_example("all_methods").splitlines()
    assert "/absent.toml" in error
    location = f"{cluster.run_json('locate', 'cc/a')['group']} 0"
    assert lines == ["condition failed; not applied", "ell", "clip", "cc/b/large 1", "2", location, "0", "1", "1"]


def test_binaries_of_the_release_work_with_this_library(released_tree, package_prefix, start_cluster):
    flags = (f"-I{released_tree}/include", f"-L{BINARIES['old'].parents[1]}/lib", "-lkaskade")
    for source in (released_tree / "examples").glob("*.c*"):
        compiler = ("cc",) if source.suffix == ".c" else ("c++", "-std=c++20")
        run_program(*compiler, source, *flags, "-o", released_tree / source.stem)
    assert_programs_work(released_tree, package_prefix, start_cluster(nodes=3))


def test_sources_of_the_release_build_with_this_library(released_tree, package_prefix, start_cluster):
    directories = ("-S", released_tree / "examples", "-B", released_tree / "build")
    run_program("cmake", *directories, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={package_prefix}")
    run_program("cmake", "--build", released_tree / "build")
    assert_programs_work(released_tree / "build", package_prefix, start_cluster(nodes=3))
