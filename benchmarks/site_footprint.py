"""What a hospital installs and loads, for virtual environments with a wheel and no extra.

python benchmarks/site_footprint.py OLD_ENVIRONMENT NEW_ENVIRONMENT
"""

import subprocess
import sys
from pathlib import Path

REPEAT_COUNT = 5
STATEMENTS = {
    "import blockfed": "import blockfed",
    "blockfed fetch": "sys.argv[1:] = ['fetch']; from blockfed.cli.main import main; main()",
}
PROGRAM = """
import sys, time
try:
    {statement}
except SystemExit:  # the command lacks its arguments
    pass
seconds = time.process_time()
paths = [module.__file__ for name, module in sys.modules.items() if name.startswith("blockfed")]
lines = [line for path in paths if path.endswith(".py") for line in open(path) if line.strip()]
print(f"{{seconds:.2f}} CPU s, {{len(lines)}} nonblank lines in {{len(paths)}} modules")
"""

if __name__ == "__main__":
    environments = [Path(argument) for argument in sys.argv[1:]]
    for environment in environments:
        size = sum(path.stat().st_size for path in environment.glob("lib/**/*") if path.is_file())
        package_count = len(list(environment.glob("lib/*/site-packages/*.dist-info")))
        print(f"{environment}: {size / 1e6:.0f} MB in {package_count} packages")
    for name, statement in STATEMENTS.items():
        for environment in environments * REPEAT_COUNT:
            command = [environment / "bin/python", "-I", "-c", PROGRAM.format(statement=statement)]
            result = subprocess.run(command, capture_output=True, text=True, check=True)
            print(f"{environment}, {name}: {result.stdout}", end="")
