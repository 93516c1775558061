/** The contents of config.json, which the page gets from its server. */
export interface BoardConfig {
  storeId: string;
  nodeUrls: string[];
}
