import { type ReactNode, useTransition } from "react";
import type { Device } from "../device.js";
import type { Action } from "../jobs.js";

/** Resolves to whether action is now stored on the device. */
export type CommitAction = (action: Action) => Promise<boolean>;

export interface DeviceProps {
  device: Device;
  commitAction: CommitAction;
}

interface ActionButtonProps {
  action: Action;
  commitAction: CommitAction;
  children: ReactNode;
}

export function ActionButton({ action, commitAction, children }: ActionButtonProps) {
  const [isSaving, startTransition] = useTransition();
  return (
    <button
      type="button"
      disabled={isSaving}
      onClick={(event) => {
        // The second click of a double click would reach the button that has moved into this position.
        if (event.detail <= 1) startTransition(async () => void (await commitAction(action)));
      }}
    >
      {children}
    </button>
  );
}
