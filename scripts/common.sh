# shellcheck shell=bash
# Shared by the scripts in this directory. Changes to the repository's root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# One job for each core and for each 1.5 GiB of memory. KASKADE_JOBS overrides it.
memory_jobs=$(awk '/^MemTotal:/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
job_count=${KASKADE_JOBS:-$((memory_jobs < $(nproc) ? memory_jobs : $(nproc)))}

# Lets other checkouts, such as the clone in the installation test, reuse compiled files.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

# Holds what other checkouts can reuse, and survives them: the last release, and the results of clang-tidy.
export KASKADE_CACHE_DIRECTORY=${KASKADE_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/kaskade}

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs the missing packages of the given groups in scripts/packages.txt.
install_packages() {
  local group package missing=()
  for group in "$@"; do
    while read -r package; do
      [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
    done < <(awk -v group="$group" '$1 == group { for (i = 2; i <= NF; i++) print $i }' scripts/packages.txt)
  done
  ((${#missing[@]} > 0)) || return 0

  echo "Installing ${missing[*]}"
  run_as_root apt-get -qq update
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 install \
    --no-install-recommends "${missing[@]}"
  # Debian enables the services of these packages, but only their programs are needed.
  for package in "${missing[@]}"; do
    [[ $package == etcd-server || $package == prometheus ]] || continue
    run_as_root update-rc.d "${package%-server}" disable
    run_as_root invoke-rc.d "${package%-server}" stop
  done
}

# Configures the CMake preset $1, and builds the targets that follow.
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build "build/$1" -j "$job_count" --target "${@:2}"
}
