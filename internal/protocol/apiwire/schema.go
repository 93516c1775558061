package apiwire

// StoreSchema is the response of GET schema.
type StoreSchema struct {
	// Schema is the text of the document that applies to the store, or empty.
	Schema string `json:"schema"`
}
