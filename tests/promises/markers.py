"""The former name of the mark `long`."""

import pytest

requires_rounds = pytest.mark.long
