import { expect, test } from "vitest";
import { isolated } from "../src/page/direction.ts";

test("a stranger's text is isolated, and cannot end its isolation or leave a turn open", () => {
  expect(isolated("Zoë")).toBe("Zoë");
  expect(isolated("שלום")).toBe("\u2068שלום\u2069");
  expect(isolated("a\u2069\u202eb")).toBe("\u2068a\ufffd\ufffdb\u2069");
});
