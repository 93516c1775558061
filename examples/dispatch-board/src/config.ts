/** The contents of config.json, which the page gets from its server. */
export interface BoardConfig {
  storeId: string;
  nodeUrls: string[];
  /** The devices of a page whose URL names none. */
  technicians: string[];
}
