# shellcheck shell=bash
# Sourced by the other scripts. It moves to the top of the checkout.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly KIB_PER_COMPILER=1200000
# Tests with these labels run on the real clock and judge by it, so they wait until the others are over.
# shellcheck disable=SC2034
readonly REAL_TIME='^(real_time|client|drill|flood|io)$'

# With both of these, the compiler's cache serves a checkout in any folder.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs the Debian packages in the given lists that are not there yet.
install_packages() {
  local package missing=()
  while read -r package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done < <(cat "$@")
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}"
  as_root apt-get update -qq
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get -o DPkg::Lock::Timeout=300 install -y -qq --no-install-recommends "${missing[@]}"
}

# One job a core, or fewer if memory is short. JOBS overrides it.
job_count() {
  local cores fit
  cores=$(nproc)
  fit=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) / KIB_PER_COMPILER))
  echo "${JOBS:-$((fit < 1 ? 1 : fit < cores ? fit : cores))}"
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING \
    -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold "${@:2}"
}

# compile FOLDER [TARGET...]
compile() {
  ninja -C "$1" -j "$(job_count)" "${@:2}"
}

# run_tests FOLDER [CTEST OPTION...]. A test in virtual time takes one job, and one in real time has cores of its own.
run_tests() {
  LSAN_OPTIONS="suppressions=$PWD/tests/support/library-leaks.txt:print_suppressions=0" \
    ctest --test-dir "$1" --output-on-failure --no-tests=error --timeout 600 -j "$(job_count)" "${@:2}"
}
