import { render } from "preact";
import { iconUrl } from "./art/icons.ts";
import { Game } from "./game.ts";
import { MapView } from "./map/view.ts";
import { App, Notice } from "./panels/app.tsx";
import { findSource, rememberSource } from "./source.ts";
import "./style/base.css";
import "./style/map.css";
import "./style/hud.css";
import "./style/panels.css";
import "./style/guardians.css";
import "./style/phone.css";

const root = document.getElementById("app")!;
document.querySelector<HTMLLinkElement>("link[rel=icon]")!.href = iconUrl("build");

async function start(): Promise<void> {
  // A site that framed the page could trick the player into clicks that hand over a key.
  if (top !== self) throw new Error("Hollowmere does not run inside another page.");
  render(<Notice text="Checking the founding record…" />, root);
  const report = (trouble: string) => render(<Notice text={trouble} isFailure />, root);
  const game = await Game.open(await findSource(report), report);
  render(<App game={game} />, root);
  new MapView(game, document.getElementById("map")!);
  rememberSource({ pinned: game.id, addresses: game.gateways, dev: game.source.dev });
  // Browsers allow a service worker only over https and on localhost.
  if (import.meta.env.PROD) navigator.serviceWorker?.register("offline.js").catch(() => {});
}

start().catch((error: Error) => render(<Notice text={error.message} isFailure />, root));
