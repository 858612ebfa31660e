// Processes and browser tabs that end with the test that made them.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

/** Only ends a test that would otherwise hang. */
const DEADLINE_MS = 120_000;

export const pause = () => new Promise((resolve) => setTimeout(resolve, 50));

/** Runs a program until the test ends. `{folder}` in an argument stands for an empty folder of its own. */
export function launch(test, program, ...words) {
  const folder = mkdtempSync(join(tmpdir(), "tidewire-"));
  const child = spawn(program, words.map((word) => word.replace("{folder}", folder)), { stdio: ["ignore", "pipe", "pipe"] });
  const [lines, ended] = [[], once(child, "close")];
  for (const input of [child.stdout, child.stderr]) createInterface({ input }).on("line", (line) => lines.push(line));
  const stop = (signal) => (child.kill(signal), ended);
  test.after(() => stop("SIGTERM").then(() => rmSync(folder, { recursive: true })));

  /** Waits for a line that fits, and returns the match. */
  async function says(pattern) {
    for (const began = Date.now(); ; await pause()) {
      const match = lines.map((line) => line.match(pattern)).find(Boolean);
      if (match) return match;
      assert(child.exitCode === null && Date.now() - began < DEADLINE_MS, `${program} never said ${pattern}:\n${lines.join("\n")}`);
    }
  }
  return { lines, says, stop };
}

/** A node at ports that the system picks. */
export async function startNode(test, ...flags) {
  const node = launch(test, "tidewire", "node", "--data-dir={folder}", "--api=127.0.0.1:0", "--log-format=json", ...flags);
  const { api, listen } = JSON.parse((await node.says(/.*"message":"started".*/))[0]);
  return { ...node, url: `http://${api}/`, listen };
}

/** A tab at this address. `assertFaultless` fails if its page has thrown, broken its own policy, or asked another origin. */
export async function open(test, url) {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  const [page, faults] = [await browser.newPage(), []];
  page.setDefaultTimeout(DEADLINE_MS);
  page.on("pageerror", (error) => faults.push(error.stack));
  page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(`it asked for ${request.url()}`));
  test.after(() => browser.close());
  await page.goto(url);
  return { page, assertFaultless: () => assert.deepEqual(faults, []) };
}

/** Waits until an element shows this. */
export const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** Checks that the page fits a desk and a phone, and is light or dark as the reader wishes. */
export async function checkLooks(page, name) {
  for (const width of [360, 1280]) {
    for (const colorScheme of ["dark", "light"]) {
      await page.setViewportSize({ width, height: 800 });
      await page.emulateMedia({ colorScheme });
      const [pageWidth, paper] = await page.evaluate(() => [document.documentElement.scrollWidth, getComputedStyle(document.body).backgroundColor]);
      assert(pageWidth <= width, `it is ${pageWidth} px wide on a screen of ${width}`);
      assert.equal(Number(paper.match(/\d+/)[0]) < 128, colorScheme === "dark");
      const folder = process.env.SCREENSHOTS;
      if (folder) await page.screenshot({ path: join(folder, `${name}-${width}-${colorScheme}.png`), fullPage: true, animations: "disabled" });
    }
  }
}
