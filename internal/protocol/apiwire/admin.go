package apiwire

// AdminPrefix is the path of the endpoints that need the cluster's admin right.
const AdminPrefix = "/v1/admin/"
