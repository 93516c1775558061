import { registerRootComponent } from "expo";
import { App } from "./app";
import { registerSyncTask } from "./sync-task";

registerRootComponent(App);
registerSyncTask().catch((error) => console.warn("The app will not sync in the background:", error));
