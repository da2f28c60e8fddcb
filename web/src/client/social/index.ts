export { directoryBelowSlots, HANDLE_RULE, lookOfHandle, toHandle } from "./handles.ts";
export * from "./layouts.ts";
export { Social, type Letter, type Society } from "./social.ts";
