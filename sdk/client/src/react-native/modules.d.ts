// The parts of the optional peer dependencies that the SDK uses, which spares the workspace their 600 MB.
// The tests of examples/expo-crew run the real packages.

declare module "react-native" {
  export const AppState: {
    readonly currentState: string | null;
    addEventListener(type: "change", listener: (state: string) => void): { remove(): void };
  };
}

declare module "expo/fetch" {
  export function fetch(url: string, init: object): Promise<Response>;
}

declare module "expo-crypto" {
  export function getRandomValues(bytes: Uint8Array): Uint8Array;
  export function digest(algorithm: "SHA-256", bytes: Uint8Array): Promise<ArrayBuffer>;
}

declare module "expo-network" {
  export function addNetworkStateListener(listener: (state: { type?: string; isConnected?: boolean }) => void): {
    remove(): void;
  };
}

declare module "expo-sqlite" {
  export interface SQLiteStatement {
    executeAsync(parameters: unknown[]): Promise<{ getAllAsync(): Promise<Record<string, unknown>[]> }>;
    finalizeAsync(): Promise<void>;
  }
  export function openDatabaseAsync(
    name: string,
    options: { useNewConnection: boolean },
    directory?: string,
  ): Promise<{ prepareAsync(sql: string): Promise<SQLiteStatement>; closeAsync(): Promise<void> }>;
}
