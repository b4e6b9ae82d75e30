import subprocess

import pytest

from cluster.harness import REPOSITORY


@pytest.fixture(scope="session")
def package_prefix(tmp_path_factory):
    """The /usr of the Debian package, extracted outside the checkout. It packages the existing release build."""
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", REPOSITORY / "build/release/CPackConfig.cmake", "-B", directory], check=True)
    (package,) = directory.glob("kaskade_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, directory / "root"], check=True)
    return directory / "root/usr"
