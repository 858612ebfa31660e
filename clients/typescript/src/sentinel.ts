/**
 * A small process that names payments when this one dies of a signal. It learns that from the end of its pipe.
 *
 * They are kept in a file that has no name, and which it reads only then. So a payment wakes no other process. Where no
 * file can be written, it is sent each change instead.
 */

interface Handle {
  on(event: "error", listener: (error: unknown) => void): void;
  unref(): void;
}

interface Pipe extends Handle {
  write(text: string): void;
  destroy(): void;
  _handle?: { setBlocking?(isBlocking: boolean): void };
}

interface Spawner {
  spawn(program: string, words: string[], options: object): Handle & { pid?: number; stdin?: Pipe };
}

interface Files {
  openSync(path: string, flags: string, mode: number): number;
  unlinkSync(path: string): void;
  writeSync(file: number, text: string, at: number): number;
  ftruncateSync(file: number): void;
  closeSync(file: number): void;
}

interface Process {
  getBuiltinModule?(name: string): unknown;
  env?: { TMPDIR?: string };
  stderr?: unknown;
}

/** Numbered places, each with an ID or empty. */
interface Roll {
  set(place: number, id: string): void;
  /** Its process then names none. */
  end(): void;
}

/** The program may have made its standard error non-blocking, so a line that fails is tried again, for a minute. */
const PROLOGUE = `trap '' HUP INT QUIT TERM; exec 4>&2 5<&1 >/dev/null 2>&1
  tell() { tries=0
    until echo "tidewire: the program has ended, and $1 is Unconfirmed: it may still spread" >&4; do
      [ $((tries += 1)) -lt 3000 ] || exit; command -p sleep 0.02
    done
  }`;
/** The shell alone is slower. */
const READING_A_FILE = `${PROLOGUE}; read -r end; exec <&5
  if command -v awk; then
    for id in $(awk '$1 == "+" { print $2 }'); do tell "$id"; done
  else
    while read -r sign id; do if [ "$sign" = + ]; then tell "$id"; fi; done
  fi`;
const READING_CHANGES = `${PROLOGUE}; last=0
  while read -r place id; do case $place in .) exit; esac; eval "id_$place=$id"; last=$((place > last ? place : last)); done
  while [ $last -ge 0 ]; do
    eval "id=\\$id_$last"; last=$((last - 1))
    if [ "$id" ]; then tell "$id"; fi
  done`;
/** A line of the file has a sign, a blank and an ID. It counts while its sign is a plus. */
const LINE_SIZE = 83;
/** They are no literals in imports, or a bundler would look for them. */
const MODULES = ["node:child_process", "node:fs"];
const { process } = globalThis as { process?: Process };
/** After these errors, it is tried again. */
const SHORTAGES: unknown[] = ["EMFILE", "ENFILE", "ENOMEM", "EAGAIN"];
const RETRY_MS = 1000;
/** By their places. A new roll is given all of them. */
const ids: string[] = [];
const free: number[] = [];
/** Those that have not failed yet. The first is in memory, and is there even in a container that cannot write to any other. */
const folders = ["/dev/shm", process?.env?.TMPDIR ?? "/tmp"];

let modules = MODULES.map((it) => process?.getBuiltinModule?.(it)) as [Spawner?, Files?];
let roll: Roll | undefined;
/** Whether there is a roll, and it has every ID. */
let isWhole = false;
/** Where no sentinel can be started, payments go on without it. */
let isHopeless = false;
/** How many starts in a row have failed, and how many payments are to go by before the next. */
let [failures, toSkip] = [0, 0];
let isRetryDue = false;

// Before 20.16, Node.js only has imports, which are done before any node can have answered.
if (process?.stderr && !process.getBuiltinModule) {
  void Promise.all(MODULES.map((it) => import(/* webpackIgnore: true */ /* @vite-ignore */ it)))
    .catch(() => [])
    .then((imported) => {
      modules = imported as typeof modules;
      if (ids.length > 0) renew();
    });
}

/** Has it named, until `strike` is given the place that this returns. */
export function enter(id: string): number {
  const place = free.pop() ?? ids.length;
  write(place, id);
  if (toSkip > 0) toSkip--;
  else if (!isWhole) renew();
  return place;
}

export function strike(place: number): void {
  write(place, "");
  free.push(place);
}

/** For a program that is about to end, and names them itself. */
export function strikeAll(): void {
  ids.fill("");
  roll?.end();
  [roll, isWhole] = [undefined, false];
}

function write(place: number, id: string): void {
  ids[place] = id;
  try {
    roll?.set(place, id);
  } catch {
    if (isWhole) folders.shift();
    isWhole = false;
  }
}

/** Moves to the best roll that has room for all. Until then the old one names what it has. */
function renew(): void {
  const [spawner, files] = modules;
  while (spawner && files && !isWhole && !isHopeless) {
    const [folder] = folders;
    try {
      const next = folder === undefined ? rollInAPipe(spawner) : rollInAFile(spawner, files, folder);
      if (!next) return;
      roll?.end();
      [roll, isWhole] = [next, true];
    } catch (error) {
      if (isShortage(error)) return;
      isHopeless = folders.shift() === undefined;
    }
  }
}

function rollInAFile(spawner: Spawner, files: Files, folder: string): Roll | undefined {
  const path = `${folder}/tidewire-${Math.random().toString(36).slice(2)}`;
  const file = files.openSync(path, "wx+", 0o600);
  const put = (place: number, text: string) => {
    if (files.writeSync(file, text, place * LINE_SIZE) < text.length) throw new Error("there is no room");
  };
  let pipe: Pipe | undefined;
  try {
    files.unlinkSync(path);
    put(0, ids.map((id) => `${id ? `+ ${id}` : "-".padEnd(LINE_SIZE - 1)}\n`).join(""));
    pipe = start(spawner, READING_A_FILE, file);
  } finally {
    if (!pipe) files.closeSync(file);
  }
  const end = () => {
    try {
      files.ftruncateSync(file);
      files.closeSync(file);
    } catch {}
    pipe?.destroy();
  };
  return pipe && { set: (place, id) => put(place, id ? `+ ${id}\n` : "-"), end };
}

function rollInAPipe(spawner: Spawner): Roll | undefined {
  const pipe = start(spawner, READING_CHANGES, "ignore");
  if (!pipe) return undefined;
  pipe._handle?.setBlocking?.(true);
  pipe.write(ids.map((id, place) => `${place} ${id}\n`).join(""));
  return { set: (place, id) => pipe.write(`${place} ${id}\n`), end: () => pipe.write(".\n") };
}

/** Returns its input. If it fails, Node.js says only later why. */
function start(spawner: Spawner, script: string, output: number | "ignore"): Pipe | undefined {
  let child: ReturnType<Spawner["spawn"]> | undefined;
  try {
    child = spawner.spawn("/bin/sh", ["-c", script], { stdio: ["pipe", output, "inherit"] });
  } finally {
    if (child?.pid === undefined) backOff();
  }
  child.on("error", (error) => {
    isHopeless ||= !isShortage(error);
  });
  child.stdin?.on("error", () => {});
  for (const it of [child, child.stdin]) it?.unref();
  if (child.pid === undefined) return undefined;
  [failures, toSkip] = [0, 0];
  return child.stdin;
}

/** A start costs a fork and a copy of all IDs. So the next waits for twice as many payments as the last, or for a timer. */
function backOff(): void {
  toSkip = 2 ** failures++ - 1;
  if (isRetryDue) return;
  isRetryDue = true;
  const timer: unknown = setTimeout(() => {
    [toSkip, isRetryDue] = [0, false];
    if (ids.some(Boolean)) renew();
  }, RETRY_MS);
  (timer as Partial<Handle>).unref?.();
}

function isShortage(error: unknown): boolean {
  return SHORTAGES.includes((error as { code?: string }).code);
}
