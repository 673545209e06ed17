"""Commands in a locale that cannot encode a job's name."""

import json

from tests.support.commands import run_command, write_job_file

ASCII_ENVIRONMENT = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}


def test_json_is_valid_in_an_ascii_locale(tmp_path):
    arguments = ("plan", write_job_file(tmp_path, name="café"), "--strategy", "data", "--json")
    result = run_command(*arguments, environment=ASCII_ENVIRONMENT)
    assert "café" in json.loads(result.stdout).values()
