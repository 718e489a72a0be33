// The browser build takes the global `Buffer` from this module.
export { Buffer } from "buffer/index.js";
