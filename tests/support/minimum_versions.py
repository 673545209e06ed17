"""Prints pip constraints that select the lowest declared version of each runtime dependency."""

import tomllib
from pathlib import Path

if __name__ == "__main__":
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    for dependency in project["dependencies"]:
        print(dependency.partition(",")[0].replace(">=", "=="))
