package apiwire

// A proxy can accept a request body long before a node receives it, so a client asks the node for its progress.
const (
	// UploadIDHeader names a request's body with a random value. On a request without a body, it asks for ReceivedSizeHeader.
	UploadIDHeader = "Lineal-Upload-Id"
	// ReceivedSizeHeader has the number of bytes of that body that the node has read. It is absent if the node has no such request.
	ReceivedSizeHeader = "Lineal-Received-Size"
	// MaxUploadIDSize is in bytes. A node ignores a longer ID.
	MaxUploadIDSize = 64
)
