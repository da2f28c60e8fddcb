// Ways to carry a code or a link out of the page.

import { encodeQR } from "qr";
import { useMemo, useState } from "preact/hooks";

/** The quiet zone that scanners need, in modules. */
const QR_BORDER = 4;

/** Where the clipboard is not allowed, as over plain http, the text is shown to be copied by hand. */
export function Copy({ text, label, copied }: { text: string; label: string; copied?: () => void }) {
  const [state, setState] = useState<"ready" | "copied" | "shown">("ready");
  const copy = async () => {
    try {
      await navigator.clipboard.writeText(text);
      setState("copied");
      copied?.();
    } catch {
      setState("shown");
    }
  };
  if (state === "shown") {
    return (
      <input
        readOnly
        aria-label={label}
        value={text}
        onFocus={(event) => event.currentTarget.select()}
        onCopy={copied}
      />
    );
  }
  return (
    <button class="button plain" onClick={copy}>
      {state === "copied" ? "Copied" : label}
    </button>
  );
}

export function QrCode({ link }: { link: string }) {
  const svg = useMemo(() => encodeQR(link, "svg", { border: QR_BORDER }), [link]);
  const isLocal = ["localhost", "127.0.0.1", "[::1]"].includes(new URL(link).hostname);
  return (
    <>
      <img class="qr" alt="QR code" src={`data:image/svg+xml,${encodeURIComponent(svg)}`} />
      {isLocal && <p class="error">This address works only on this computer, so a phone cannot open it.</p>}
    </>
  );
}
