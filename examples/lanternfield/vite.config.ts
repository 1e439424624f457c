import { defineConfig } from "vite";
import { login } from "./login.js";

export default defineConfig({ plugins: [login()] });
