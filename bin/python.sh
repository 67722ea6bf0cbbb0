# Sourced by the scripts that run tests. Points LARKSPUR_PYTHON at a Python 3 that has the modules they need.

python_modules=(numpy pytest)

# The python3 on the PATH often differs from the system's, for which the system's packages are installed.
find_python() {
  local python
  for python in "${LARKSPUR_PYTHON:-}" python3 /usr/bin/python3 "$root/.venv/bin/python"; do
    if "$python" -c "$(printf 'import %s\n' "${python_modules[@]}")" 2>/dev/null; then
      export LARKSPUR_PYTHON=$python
      return
    fi
  done
  return 1
}

can_install_packages() {
  command -v apt-get >/dev/null && ((EUID == 0))
}

# Tasks install side by side, and apt-get does not wait for another's update.
install_packages() (
  exec 9</etc/apt
  flock 9
  apt-get -q -o DPkg::Lock::Timeout=300 update
  DEBIAN_FRONTEND=noninteractive apt-get -q -y -o DPkg::Lock::Timeout=300 install --no-install-recommends "$@"
)

install_python_modules() {
  if can_install_packages; then
    install_packages "${python_modules[@]/#/python3-}" libopenblas0-pthread
  else
    python3 -m venv "$root/.venv"
    "$root/.venv/bin/pip" install --quiet "${python_modules[@]/sklearn/scikit-learn}"
  fi
}

find_or_install_python() {
  find_python && return
  echo "Installing ${python_modules[*]} ..."
  install_python_modules
  find_python || { echo "No Python can import all of ${python_modules[*]}." >&2 && exit 1; }
}
