function log() {}

// biome-ignore lint/security/noGlobalEval: it must find this file's function
export const evaluated = () => eval("log") === log;
