/**
 * A small process that names payments when this one dies of a signal. It learns that from the end of its pipe.
 *
 * They are kept in a file that has no name, and which it reads only then. So a payment wakes no other process. Where no
 * file may be written, it is sent each change instead.
 */

interface Handle {
  on(event: "error", listener: () => void): void;
  unref(): void;
}

interface Pipe extends Handle {
  write(text: string): void;
  _handle?: { setBlocking?(isBlocking: boolean): void };
}

interface Spawner {
  spawn(program: string, words: string[], options: object): Handle & { stdin: Pipe };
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

/** Numbered places, each with an ID or empty. */
interface Roll {
  set(place: number, id: string): void;
  clear(): void;
}

/** The shell alone is slower. */
const READING_A_FILE = `trap '' HUP INT QUIT TERM; exec 4>&2 5<&1 >/dev/null 2>&1; read -r end; exec <&5
  if command -v awk; then
    exec awk '$1 == "+" { print "tidewire: the program has ended, and " $2 " is Unconfirmed: it may still spread" }' >&4
  fi
  while read -r sign id; do
    if [ "$sign" = + ]; then echo "tidewire: the program has ended, and $id is Unconfirmed: it may still spread" >&4; fi
  done`;
const READING_CHANGES = `trap '' HUP INT QUIT TERM; exec >&2 2>/dev/null; last=0
  while read -r place id; do case $place in .) exit; esac; eval "id_$place=$id"; last=$((place > last ? place : last)); done
  while [ $last -ge 0 ]; do
    eval "id=\\$id_$last"; last=$((last - 1))
    if [ "$id" ]; then echo "tidewire: the program has ended, and $id is Unconfirmed: it may still spread"; fi
  done`;
/** A line of the file has a sign, a blank and an ID. It counts while its sign is a plus. */
const LINE_SIZE = 83;
/** They are no literals in imports, or a bundler would look for them. */
const MODULES = ["node:child_process", "node:fs"];
const { process } = globalThis as { process?: Process };
const free: number[] = [];

let modules = MODULES.map((it) => process?.getBuiltinModule?.(it)) as [Spawner?, Files?];
/** Before 20.16, Node.js only has imports, which are done before any node can have answered. Lines wait for them here. */
let waiting: [place: number, id: string][] | undefined;
/** Null where no sentinel can be started. Payments go on without it. */
let roll: Roll | null | undefined;
let count = 0;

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
  const place = free.pop() ?? count++;
  write(place, id);
  return place;
}

export function strike(place: number): void {
  write(place, "");
  free.push(place);
}

/** For a program that is about to end, and names them itself. */
export function strikeAll(): void {
  try {
    roll?.clear();
  } catch {}
}

function write(place: number, id: string): void {
  if (waiting?.push([place, id])) return;
  try {
    if (roll === undefined) {
      roll = null;
      roll = start();
    }
    roll?.set(place, id);
  } catch {}
}

function start(): Roll | null {
  const [spawner, files] = modules;
  if (!spawner || !files) return null;
  const file = namelessFile(files);
  const script = file ? READING_A_FILE : READING_CHANGES;
  const child = spawner.spawn("/bin/sh", ["-c", script], { stdio: ["pipe", file ?? "ignore", "inherit"] });
  for (const it of [child, child.stdin]) {
    it.on("error", () => {});
    it.unref();
  }
  if (file) {
    return {
      set: (place, id) => files.writeSync(file, id ? `+ ${id}\n` : "-", place * LINE_SIZE),
      clear: () => files.ftruncateSync(file),
    };
  }
  child.stdin._handle?.setBlocking?.(true);
  return { set: (place, id) => child.stdin.write(`${place} ${id}\n`), clear: () => child.stdin.write(".\n") };
}

/** The first folder is in memory, and is there even in a container that cannot write to any other. */
function namelessFile(files: Files): number | undefined {
  for (const folder of ["/dev/shm", process?.env.TMPDIR ?? "/tmp"]) {
    try {
      const path = `${folder}/tidewire-${Math.random().toString(36).slice(2)}`;
      const file = files.openSync(path, "wx+", 0o600);
      files.unlinkSync(path);
      return file;
    } catch {}
  }
  return undefined;
}
