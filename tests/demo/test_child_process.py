import os
from functools import partial

import pytest

from blockfed.demo.child_process import ChildProcess
from blockfed.errors import BlockfedError


@pytest.mark.parametrize(
    ("handle", "request_value", "expected_message"),
    [
        pytest.param(os.stat, "", "sites-0: .*No such file", id="operating_error"),
        pytest.param(os._exit, 7, "'sites-0' ended with exit code 7", id="exit"),
    ],
)
def test_receive_names_the_failure_of_the_child(handle, request_value, expected_message):
    with ChildProcess("sites-0") as child:
        child.set_handler(partial(partial, handle))
        child.send_request(request_value)

        with pytest.raises(BlockfedError, match=expected_message):
            child.receive_reply()
