import { syncInBackground } from "@lineal/client/react-native";
import { BackgroundTaskResult, registerTaskAsync } from "expo-background-task";
import { defineTask } from "expo-task-manager";
import { getStore } from "./store";

const TASK_NAME = "sync";

// The system may start the app only for this task, so it is defined outside the components.
defineTask(TASK_NAME, async () => {
  const { isSynced } = await syncInBackground(await getStore());
  return isSynced ? BackgroundTaskResult.Success : BackgroundTaskResult.Failed;
});

export function registerSyncTask(): Promise<void> {
  return registerTaskAsync(TASK_NAME, { minimumInterval: 15 });
}
