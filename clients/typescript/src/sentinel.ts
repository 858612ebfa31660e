/**
 * A small process that names payments when this one dies of a signal. It learns that from the end of its pipe.
 *
 * They are kept in a file that has no name, and which it reads only then. So a payment wakes no other process.
 */

interface Handle {
  on(event: "error", listener: () => void): void;
  unref(): void;
}

interface Spawner {
  spawn(program: string, words: string[], options: object): Handle & { stdin: Handle };
}

interface Files {
  openSync(path: string, flags: string, mode: number): number;
  unlinkSync(path: string): void;
  writeSync(file: number, text: string, at: number): number;
  ftruncateSync(file: number): void;
}

interface Process {
  getBuiltinModule?(name: string): unknown;
  env: { TMPDIR?: string };
  stderr?: unknown;
}

/** The shell alone is slower. */
const SCRIPT = `trap '' HUP INT QUIT TERM; exec 4>&2 5<&1 >/dev/null 2>&1; read -r end; exec <&5
  if command -v awk; then
    exec awk '$1 == "+" { print "tidewire: the program has ended, and " $2 " is Unconfirmed: it may still spread" }' >&4
  fi
  while read -r sign id; do
    if [ "$sign" = + ]; then echo "tidewire: the program has ended, and $id is Unconfirmed: it may still spread" >&4; fi
  done`;
/** A line has a sign, a blank and an ID. It counts while its sign is a plus. */
const LINE_SIZE = 83;
/** They are no literals in imports, or a bundler would look for them. */
const MODULES = ["node:child_process", "node:fs"];
const { process } = globalThis as { process?: Process };
const free: number[] = [];

let modules = MODULES.map((it) => process?.getBuiltinModule?.(it)) as [Spawner?, Files?];
/** Before 20.16, Node.js only has imports, which are done before any node can have answered. Lines wait for them here. */
let waiting: [text: string, at: number][] | undefined;
/** Null where no sentinel can be started. Payments go on without it. */
let file: number | null | undefined;
let size = 0;

if (process?.stderr && !process.getBuiltinModule) {
  const lines: typeof waiting = [];
  waiting = lines;
  void Promise.all(MODULES.map((it) => import(/* webpackIgnore: true */ /* @vite-ignore */ it)))
    .catch(() => [])
    .then((imported) => {
      [modules, waiting] = [imported as typeof modules, undefined];
      for (const line of lines) write(...line);
    });
}

/** Has it named, until `strike` is given the place that this returns. */
export function enter(id: string): number {
  const at = free.pop() ?? size;
  if (at === size) size += LINE_SIZE;
  write(`+ ${id}\n`, at);
  return at;
}

export function strike(at: number): void {
  write("-", at);
  free.push(at);
}

/** For a program that is about to end, and names them itself. */
export function strikeAll(): void {
  try {
    if (file) modules[1]?.ftruncateSync(file);
  } catch {}
}

function write(text: string, at: number): void {
  if (waiting?.push([text, at])) return;
  if (file === undefined) file = start();
  try {
    if (file) modules[1]?.writeSync(file, text, at);
  } catch {}
}

/** The first folder is in memory, and is there even in a container that cannot write to any other. */
function start(): number | null {
  const [spawner, files] = modules;
  if (!spawner || !files) return null;
  for (const folder of ["/dev/shm", process?.env.TMPDIR ?? "/tmp"]) {
    try {
      const path = `${folder}/tidewire-${Math.random().toString(36).slice(2)}`;
      const opened = files.openSync(path, "wx+", 0o600);
      files.unlinkSync(path);
      const child = spawner.spawn("/bin/sh", ["-c", SCRIPT], { stdio: ["pipe", opened, "inherit"] });
      for (const it of [child, child.stdin]) {
        it.on("error", () => {});
        it.unref();
      }
      return opened;
    } catch {}
  }
  return null;
}
